//! The operators that Jinja takes from Python, where MiniJinja's differ. MiniJinja has no hook for
//! them, so a compiled template's instructions are replaced with calls of filters.

use std::collections::BTreeMap;

use minijinja::machinery::{self, CodeGenerator, Instruction, Instructions};
use minijinja::value::{Object, ObjectRepr};
use minijinja::{AutoEscape, Environment, Error, State, Value};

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
    ) -> Result<Self, Error> {
        let source = &*source.leak();
        let mut generator = CodeGenerator::new(name, source);
        generator.compile_stmt(&machinery::parse(
            source,
            name,
            environment.syntax().clone(),
        )?);
        let (mut instructions, _) = generator.finish();
        let has_markup = (0..)
            .map_while(|index| instructions.get(index))
            .any(|instruction| {
                matches!(
                    instruction,
                    Instruction::ApplyFilter("safe" | "escape" | "e", ..)
                )
            });
        let mut is_after_method_name = false;
        for index in 0.. {
            let Some(instruction) = instructions.get_mut(index) else {
                break;
            };
            let filter = match *instruction {
                Instruction::Add if has_markup => Some(("+", 2)),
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

pub(super) fn add_filters(environment: &mut Environment) {
    environment.add_filter("+", add_values);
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

/// A namespace and a loop are maps too, but have no such methods.
fn is_dictionary(value: &Value) -> bool {
    let get_type_name = |value: &Value| Some(value.as_object()?.type_name());
    get_type_name(value) == get_type_name(&Value::from_pairs([("", ()); 0]))
}

/// A string that is joined to a `safe` one is escaped, even without automatic escaping.
fn add_values(state: &State, left: &Value, right: &Value) -> Result<Value, Error> {
    match (left.as_str(), right.as_str()) {
        (Some(_), Some(_)) if left.is_safe() || right.is_safe() => Ok(Value::from_safe_string(
            escape_html(left) + &escape_html(right),
        )),
        (Some(left), Some(right)) => Ok([left, right].concat().into()),
        _ => (state.env().compile_expression("left + right")?).eval(Value::from_pairs([
            ("left", left.clone()),
            ("right", right.clone()),
        ])),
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
    (entities.into_iter().filter(|_| !value.is_safe()))
        .fold(value.to_string(), |text, (character, entity)| {
            text.replace(character, entity)
        })
}
