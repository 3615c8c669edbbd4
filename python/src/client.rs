//! `kvfleet.PoolClient` and its exceptions.

use std::cell::RefCell;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use kvfleet_client::{PoolClientOptions, PoolSalt};
use pyo3::create_exception;
use pyo3::exceptions::{PyException, PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use pyo3::pybacked::{PyBackedBytes, PyBackedStr};

use crate::memory::BorrowedValues;

create_exception!(kvfleet, PoolError, PyException);
create_exception!(kvfleet, RejectedError, PoolError);
create_exception!(kvfleet, UnavailableError, PoolError);
create_exception!(kvfleet, NotStoredError, PoolError);

fn convert_error(error: kvfleet_client::PoolError) -> PyErr {
    use kvfleet_client::PoolError::*;
    let message = error.to_string();
    match error {
        InvalidArgument(_) | BufferTooSmall { .. } => PyValueError::new_err(message),
        Setup(_) => PoolError::new_err(message),
        Rejected { .. } => RejectedError::new_err(message),
        Unavailable(_) => UnavailableError::new_err(message),
        NotStored { .. } => NotStoredError::new_err(message),
        Interrupted => Python::attach(PyErr::fetch),
    }
}

thread_local! {
    /// The `threading.Event` that cancels this thread's put.
    static CANCELLATION: RefCell<Option<Py<PyAny>>> = const { RefCell::new(None) };
}

fn check_cancellation(python: Python<'_>) -> PyResult<()> {
    let event = CANCELLATION.with_borrow(|event| Some(event.as_ref()?.bind(python).clone()));
    match event {
        Some(event) if event.call_method0("is_set")?.is_truthy()? => {
            Err(NotStoredError::new_err("the put was cancelled"))
        }
        _ => Ok(()),
    }
}

/// Returns whether a handler or a cancellation raised an exception, which stays set for
/// [`convert_error`].
fn run_signal_handlers() -> bool {
    let run_handlers = |python: Python<'_>| {
        let result = (python.check_signals()).and_then(|()| check_cancellation(python));
        result.map_err(|error| error.restore(python))
    };
    Python::try_attach(run_handlers) == Some(Err(()))
}

#[derive(FromPyObject)]
enum Key {
    #[pyo3(annotation = "bytes")]
    Bytes(PyBackedBytes),
    #[pyo3(annotation = "str")]
    Text(PyBackedStr),
}

impl AsRef<[u8]> for Key {
    fn as_ref(&self) -> &[u8] {
        match self {
            Self::Bytes(bytes) => bytes,
            Self::Text(text) => text.as_bytes(),
        }
    }
}

#[derive(FromPyObject)]
enum Schedulers {
    #[pyo3(annotation = "str")]
    CommaSeparated(String),
    #[pyo3(annotation = "Sequence[str]")]
    List(Vec<String>),
}

impl Schedulers {
    /// A malformed address must not raise `UnavailableError`, which callers retry.
    fn parse_addresses(&self) -> PyResult<Vec<&str>> {
        let elements = match self {
            Self::CommaSeparated(text) => std::slice::from_ref(text),
            Self::List(elements) => elements,
        };
        let is_host_character =
            |character: char| character.is_alphanumeric() || ".-_:%[]".contains(character);
        (elements.iter())
            .flat_map(|element| element.split(',').map(str::trim))
            .filter(|address| !address.is_empty())
            .map(|address| match address.rsplit_once(':') {
                Some((host, port))
                    if !host.is_empty()
                        && host.chars().all(is_host_character)
                        && port.parse::<u16>().is_ok() =>
                {
                    Ok(address)
                }
                _ => Err(PyValueError::new_err(format!(
                    "schedulers entry {address:?} is not HOST:PORT"
                ))),
            })
            .collect()
    }
}

#[derive(FromPyObject)]
enum Salt {
    #[pyo3(annotation = "str")]
    Text(PyBackedStr),
    #[pyo3(annotation = "int")]
    Hash(u64),
}

#[pyfunction]
pub fn hash_salt(cache_salt: Option<&str>) -> u64 {
    PoolSalt::new(cache_salt).0
}

#[pyclass(module = "kvfleet", frozen)]
pub struct PoolClient {
    /// `None` only while the object is dropped.
    client: Option<kvfleet_client::PoolClient>,
    /// The process that has the client's threads.
    process_id: u32,
}

#[pymethods]
impl PoolClient {
    #[new]
    #[pyo3(signature = (schedulers, *, api_key=None, certificate_directory=None, thread_count=None,
        timeout=None, zero_copy=None, deprioritize_bulk=None, zone=None, domain=None))]
    #[expect(clippy::too_many_arguments, reason = "these are keyword arguments")]
    fn new(
        python: Python<'_>,
        schedulers: Schedulers,
        api_key: Option<String>,
        certificate_directory: Option<PathBuf>,
        thread_count: Option<NonZeroUsize>,
        timeout: Option<f64>,
        zero_copy: Option<bool>,
        deprioritize_bulk: Option<bool>,
        zone: Option<&str>,
        domain: Option<&str>,
    ) -> PyResult<Self> {
        let mut defaults = PoolClientOptions::new(schedulers.parse_addresses()?);
        for (argument, name, field) in [
            ("zone", zone, &mut defaults.location.zone),
            ("domain", domain, &mut defaults.location.domain),
        ] {
            if let Some(name) = name {
                *field = (name.parse())
                    .map_err(|error| PyValueError::new_err(format!("{argument}: {error}")))?;
            }
        }
        let options = PoolClientOptions {
            api_key,
            certificate_directory,
            thread_count: thread_count.unwrap_or(defaults.thread_count),
            timeout: timeout.map_or(Ok(defaults.timeout), convert_timeout)?,
            zero_copy: zero_copy.unwrap_or(defaults.zero_copy),
            deprioritize_bulk: deprioritize_bulk.unwrap_or(defaults.deprioritize_bulk),
            is_interrupted: Some(run_signal_handlers),
            ..defaults
        };
        let client = python.detach(|| kvfleet_client::PoolClient::connect(options));
        Ok(Self {
            client: Some(client.map_err(convert_error)?),
            process_id: std::process::id(),
        })
    }

    #[pyo3(signature = (cache_salt, *, start_time=None))]
    fn open_scope(
        &self,
        python: Python<'_>,
        cache_salt: Option<Salt>,
        start_time: Option<f64>,
    ) -> PyResult<String> {
        let client = self.get_client()?;
        let salt = match cache_salt {
            Some(Salt::Hash(hash)) => PoolSalt(hash),
            Some(Salt::Text(text)) => PoolSalt::new(Some(&text)),
            None => PoolSalt::new(None),
        };
        let start_time =
            start_time.map_or(Ok(Instant::now()), |time| convert_start_time(python, time))?;
        let scope =
            (python.detach(|| client.open_scope_since(salt, start_time))).map_err(convert_error)?;
        let mut fields = serde_json::to_value(scope).expect("a scope consists of integers");
        fields["tenant"] = client.get_tenant().into();
        Ok(fields.to_string())
    }

    fn with_scope(&self, scope: &str) -> PyResult<Self> {
        let scope = serde_json::from_str(scope).map_err(|_| {
            PyValueError::new_err(format!("scope {scope:?} is not a result of open_scope"))
        })?;
        Ok(Self {
            client: Some(self.get_client()?.with_scope(scope)),
            process_id: self.process_id,
        })
    }

    #[pyo3(signature = (keys, first_index, values, *, cancellation=None))]
    fn put(
        &self,
        keys: Vec<Key>,
        first_index: usize,
        values: &Bound<'_, PyAny>,
        cancellation: Option<Py<PyAny>>,
    ) -> PyResult<()> {
        let client = self.get_client()?;
        let borrowed = BorrowedValues::borrow("values", values)?;
        let segments = borrowed.get_segments();
        // A signal handler may put values during this call.
        let outer_cancellation = CANCELLATION.replace(cancellation);
        let result = (values.py()).detach(|| client.put_vectored(&keys, first_index, &segments));
        let result = result.map_err(convert_error);
        CANCELLATION.replace(outer_cancellation);
        result
    }

    #[pyo3(signature = (keys, first_index=0))]
    fn lookup(&self, python: Python<'_>, keys: Vec<Key>, first_index: usize) -> PyResult<usize> {
        let client = self.get_client()?;
        python
            .detach(|| client.look_up_from(&keys, first_index))
            .map_err(convert_error)
    }

    fn get(
        &self,
        keys: Vec<Key>,
        first_index: usize,
        buffers: &Bound<'_, PyAny>,
    ) -> PyResult<Vec<Option<usize>>> {
        let client = self.get_client()?;
        let mut borrowed = BorrowedValues::borrow("buffers", buffers)?;
        let mut segments = borrowed.get_writable_segments()?;
        (buffers
            .py()
            .detach(|| client.get_vectored(&keys, first_index, &mut segments)))
        .map_err(convert_error)
    }
}

fn convert_start_time(python: Python<'_>, start_time: f64) -> PyResult<Instant> {
    let (time_module, now) = (python.import("time")?, Instant::now());
    let age = time_module.call_method0("monotonic")?.extract::<f64>()? - start_time;
    let instant = (Duration::try_from_secs_f64(age).ok()).and_then(|age| now.checked_sub(age));
    instant.ok_or_else(|| {
        PyValueError::new_err(format!(
            "start_time is {start_time}, but must be an earlier result of time.monotonic()"
        ))
    })
}

fn convert_timeout(seconds: f64) -> PyResult<Duration> {
    const MAX_SECONDS: f64 = 86_400.0;
    if seconds > 0.0 && seconds <= MAX_SECONDS {
        return Ok(Duration::from_secs_f64(seconds));
    }
    Err(PyValueError::new_err(format!(
        "timeout is {seconds}, but must be positive and at most {MAX_SECONDS} seconds"
    )))
}

impl PoolClient {
    fn get_client(&self) -> PyResult<&kvfleet_client::PoolClient> {
        let client = self.client.as_ref();
        client
            .filter(|_| self.process_id == std::process::id())
            .ok_or_else(|| {
                PyRuntimeError::new_err(format!(
                    "this PoolClient belongs to process {}; create a new one after fork",
                    self.process_id
                ))
            })
    }
}

impl Drop for PoolClient {
    fn drop(&mut self) {
        // A forked child shares the epoll instances, and would deregister the parent's sockets.
        if self.process_id != std::process::id() {
            std::mem::forget(self.client.take());
        }
    }
}
