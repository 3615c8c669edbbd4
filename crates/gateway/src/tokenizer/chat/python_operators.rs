//! The operators that Jinja takes from Python, where MiniJinja's differ. MiniJinja has no hook for
//! them, so a compiled template's instructions are replaced with calls of filters.

use std::collections::BTreeMap;
use std::sync::Arc;

use minijinja::machinery::{self, CodeGenerator, Instruction, Instructions};
use minijinja::value::{Object, ObjectRepr};
use minijinja::{AutoEscape, Environment, Error, State, Value};

use super::python_repr::format_value;
use super::token_boundaries::TokenBoundaries;
use super::values::is_dictionary;

/// As an attribute of a dictionary, each of these hides the key of the same name.
const DICTIONARY_METHODS: [&str; 6] = ["copy", "fromkeys", "get", "items", "keys", "values"];
/// These do too, but the sandbox of `transformers` makes them undefined.
const MUTATING_METHODS: [&str; 5] = ["clear", "pop", "popitem", "setdefault", "update"];
/// Makes MiniJinja look a filter up by its name.
const NO_FILTER_INDEX: u8 = !0;

/// A method that a template names without calling it. It is true, and has no attributes.
#[derive(Debug)]
struct Method;

impl Object for Method {
    fn repr(self: &std::sync::Arc<Self>) -> ObjectRepr {
        ObjectRepr::Plain
    }
}

pub(super) struct CompiledTemplate(Instructions<'static>);

impl CompiledTemplate {
    /// Leaks `source`, which the instructions borrow. A process loads its templates once.
    pub fn new(
        environment: &Environment,
        name: &'static str,
        source: String,
        boundaries: &mut TokenBoundaries,
    ) -> Result<Self, Error> {
        let source = &*source.leak();
        let mut generator = CodeGenerator::new(name, source);
        generator.compile_stmt(&machinery::parse(
            source,
            name,
            environment.syntax().clone(),
        )?);
        let (mut instructions, _) = generator.finish();
        let mut is_after_method_name = false;
        for index in 0.. {
            let Some(instruction) = instructions.get_mut(index) else {
                break;
            };
            match instruction {
                Instruction::EmitRaw(text) => {
                    boundaries.add_literal(text);
                    *text = boundaries.mark_end((*text).into()).into_owned().leak();
                }
                Instruction::LoadConst(constant) => add_constant(boundaries, constant),
                _ => {}
            }
            let filter = match *instruction {
                Instruction::Add => Some(("+", 2)),
                Instruction::StringConcat => Some(("~", 2)),
                Instruction::GetItem if is_after_method_name => Some(("[]", 2)),
                Instruction::GetAttr(name) if list_methods().any(|method| method == name) => {
                    Some((&*format!(".{name}").leak(), 1))
                }
                _ => None,
            };
            is_after_method_name = matches!(instruction, Instruction::LoadConst(key)
                if key.as_str().is_some_and(|key| DICTIONARY_METHODS.contains(&key)));
            if let Some((name, argument_count)) = filter {
                *instruction =
                    Instruction::ApplyFilter(name, Some(argument_count), NO_FILTER_INDEX);
            }
        }
        Ok(Self(instructions))
    }

    pub fn render(&self, environment: &Environment, context: Value) -> Result<String, Error> {
        let mut text = String::new();
        let output = &mut machinery::make_string_output(&mut text);
        machinery::eval(
            environment,
            &self.0,
            context,
            &BTreeMap::new(),
            output,
            AutoEscape::None,
        )?;
        Ok(text)
    }
}

/// The compiler folds a list or a dictionary of constants into one constant.
fn add_constant(boundaries: &mut TokenBoundaries, constant: &Value) {
    boundaries.add_literal(constant.as_str().unwrap_or_default());
    let entries = constant
        .as_object()
        .and_then(|object| object.try_iter_pairs());
    for (key, item) in entries.into_iter().flatten() {
        add_constant(boundaries, &key);
        add_constant(boundaries, &item);
    }
}

pub(super) fn add_filters(environment: &mut Environment, boundaries: &Arc<TokenBoundaries>) {
    for name in ["+", "~"] {
        let boundaries = boundaries.clone();
        environment.add_filter(name, move |state: &State, left: &Value, right: &Value| {
            let join_texts = |left: &str, right: &str| {
                boundaries.join_pieces(left, right, &|variable| state.lookup(variable))
            };
            match name {
                "+" => add_values(state, left, right, join_texts),
                _ => Ok(join_texts(&format_value(left), &format_value(right)).into()),
            }
        });
    }
    environment.add_filter("[]", |value: &Value, key: &Value| {
        (value.get_item(key)).map(|item| match item.is_undefined() && is_dictionary(value) {
            true => Value::from_object(Method),
            false => item,
        })
    });
    for name in list_methods() {
        environment.add_filter(
            format!(".{name}"),
            move |value: &Value| match is_dictionary(value) {
                true if MUTATING_METHODS.contains(&name) => Ok(Value::UNDEFINED),
                true => Ok(Value::from_object(Method)),
                false => value.get_attr(name),
            },
        );
    }
    for name in ["escape", "e"] {
        environment.add_filter(name, |value: &Value| {
            Value::from_safe_string(escape_html(value))
        });
    }
}

fn list_methods() -> impl Iterator<Item = &'static str> {
    DICTIONARY_METHODS.into_iter().chain(MUTATING_METHODS)
}

/// A string that is joined to a `safe` one is escaped, even without automatic escaping.
fn add_values(
    state: &State,
    left: &Value,
    right: &Value,
    join_texts: impl Fn(&str, &str) -> String,
) -> Result<Value, Error> {
    let get_integer = |value: &Value| value.as_i64().filter(|_| value.is_integer());
    if let Some(sum) = get_integer(left).and_then(|left| left.checked_add(get_integer(right)?)) {
        return Ok(sum.into());
    }
    match (left.as_str(), right.as_str()) {
        (Some(_), Some(_)) if left.is_safe() || right.is_safe() => Ok(Value::from_safe_string(
            join_texts(&escape_html(left), &escape_html(right)),
        )),
        (Some(left), Some(right)) => Ok(join_texts(left, right).into()),
        _ => {
            // The expression has a state of its own, whose fuel does not count.
            state.consume_fuel((left.len().unwrap_or(0) + right.len().unwrap_or(0)) as u64)?;
            let operands = Value::from_pairs([("left", left.clone()), ("right", right.clone())]);
            (state.env().compile_expression("left + right")?).eval(operands)
        }
    }
}

/// Writes the entities of Python's `markupsafe`.
fn escape_html(value: &Value) -> String {
    let entities = [
        ('&', "&amp;"),
        ('<', "&lt;"),
        ('>', "&gt;"),
        ('\'', "&#39;"),
        ('"', "&#34;"),
    ];
    (entities.into_iter().filter(|_| !value.is_safe())).fold(
        format_value(value).into_owned(),
        |text, (character, entity)| text.replace(character, entity),
    )
}
