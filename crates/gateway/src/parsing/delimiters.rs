//! Finds unclosed groups, character classes and strings in regular expressions and GBNF grammars.
//!
//! The dialects of vLLM's back ends differ. A scan therefore ends without a result at the first
//! construct that they may delimit differently, and leaves the text to the engine.

use std::str::Bytes;

/// Returns the opening delimiter that `pattern` does not close.
pub(super) fn find_unclosed_regex_delimiter(pattern: &str) -> Option<char> {
    let (mut bytes, mut depth) = (pattern.bytes(), 0_usize);
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => skip_escape(&mut bytes)?,
            b'[' if !skip_literal(&mut bytes, b']')? => return Some('['),
            b'(' => {
                // A flag can enable comments.
                let mut rest = bytes.clone();
                if rest.next() == Some(b'?') && rest.next() != Some(b':') {
                    return None;
                }
                depth += 1;
            }
            b')' => depth = depth.checked_sub(1)?,
            _ => {}
        }
    }
    (depth > 0).then_some('(')
}

/// Returns the opening delimiter that `grammar` does not close. Lark's syntax is not scanned.
pub(super) fn find_unclosed_grammar_delimiter(grammar: &str) -> Option<char> {
    let is_name_or_space = |byte: u8| byte.is_ascii_alphanumeric() || b"-_ \t\r\n".contains(&byte);
    let (name, rules) = grammar.split_once("::=")?;
    // XGrammar ignores the text after a NUL.
    if !name.bytes().all(is_name_or_space) || rules.contains('\0') {
        return None;
    }
    let (mut bytes, mut depth) = (rules.bytes(), 0_usize);
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' | b'[' => {
                if !skip_literal(&mut bytes, if byte == b'[' { b']' } else { byte })? {
                    return Some(byte.into());
                }
            }
            b'#' => _ = bytes.find(|byte| b"\r\n".contains(byte)),
            b'(' => depth += 1,
            b')' => depth = depth.checked_sub(1)?,
            _ if is_name_or_space(byte) || b":=|*+?{,}".contains(&byte) => {}
            _ => return None,
        }
    }
    (depth > 0).then_some('(')
}

/// Returns `None` for `\c`, whose operand is any character.
fn skip_escape(bytes: &mut Bytes) -> Option<()> {
    (bytes.next()? != b'c').then_some(())
}

/// Returns whether the string or class has its `terminator`, or `None` for an empty or nested class.
fn skip_literal(bytes: &mut Bytes, terminator: u8) -> Option<bool> {
    let is_class = terminator == b']';
    if is_class && bytes.clone().find(|&byte| byte != b'^') == Some(b']') {
        return None;
    }
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => skip_escape(bytes)?,
            b'[' if is_class => return None,
            _ if byte == terminator => return Some(true),
            _ => {}
        }
    }
    Some(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_regex_is_unclosed_only_if_it_is_in_every_dialect() {
        for (pattern, expected) in [
            ("(a", Some('(')),
            (r"(?:\d+(,\d+)*\)", Some('(')),
            ("(a[)]", Some('(')),
            (r"[a-z\]", Some('[')),
            (r"\((a|[(])", None),
            ("[](]", None),
            ("[^]", None),
            ("[[a](]", None),
            ("(?x)a#(", None),
        ] {
            assert_eq!(
                find_unclosed_regex_delimiter(pattern),
                expected,
                "{pattern}"
            );
        }
    }

    #[test]
    fn a_grammar_is_unclosed_only_if_it_is_in_every_dialect() {
        for (grammar, expected) in [
            (r#"root ::= ("a" | ")""#, Some('(')),
            ("root ::= item # comment\nitem ::= [0-9", Some('[')),
            (r#"root ::= "a\""#, Some('"')),
            (r#"root ::= ("(" ["(])+ # ("#, None),
            ("start: /::=[(]/ // (", None),
            (r#"start: "::=""#, None),
        ] {
            assert_eq!(
                find_unclosed_grammar_delimiter(grammar),
                expected,
                "{grammar}"
            );
        }
    }
}
