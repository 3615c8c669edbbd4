//! Borrows the memory of Python objects as lists of contiguous segments, without copying it.

use pyo3::buffer::PyUntypedBuffer;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyList, PyMemoryView, PyTuple, PyType};

/// Bounds the segment list of a buffer whose elements are all apart, such as `array[::2]`.
const MAX_SEGMENTS_PER_BUFFER: usize = 1 << 16;

/// Never empty, so `start` is not null.
#[derive(Clone, Copy)]
struct Segment {
    start: *mut u8,
    length: usize,
}

pub struct BorrowedValues {
    /// The argument's name, for error messages.
    name: &'static str,
    /// Keeps the memory of every segment allocated. Each entry has the index of its value.
    exports: Vec<(usize, PyUntypedBuffer)>,
    values: Vec<Vec<Segment>>,
}

impl BorrowedValues {
    /// Each item of `values` is a buffer, a tensor, or a list or tuple of those.
    pub fn borrow(name: &'static str, values: &Bound<'_, PyAny>) -> PyResult<Self> {
        let mut borrowed = Self {
            name,
            exports: Vec::new(),
            values: Vec::new(),
        };
        for (index, value) in values.try_iter()?.enumerate() {
            let value = value?;
            let parts = match value.is_instance_of::<PyList>() || value.is_instance_of::<PyTuple>()
            {
                true => value.extract()?,
                false => vec![value],
            };
            let mut segments = Vec::new();
            for part in parts {
                let python = part.py();
                let add_context = |error: PyErr| {
                    let message = format!("{name}[{index}]: {}", error.value(python));
                    PyErr::from_type(error.get_type(python), message)
                };
                let export = export_buffer(&part).map_err(add_context)?;
                append_segments(&export, &mut segments).map_err(add_context)?;
                borrowed.exports.push((index, export));
            }
            borrowed.values.push(segments);
        }
        Ok(borrowed)
    }

    pub fn get_segments(&self) -> Vec<Vec<&[u8]>> {
        // SAFETY: `exports` keeps the memory allocated for the lifetime of `self`. As with
        // `socket.send`, the caller must not write to it during the call.
        self.map_segments(|Segment { start, length }| unsafe {
            std::slice::from_raw_parts(start, length)
        })
    }

    pub fn get_writable_segments(&mut self) -> PyResult<Vec<Vec<&mut [u8]>>> {
        let name = self.name;
        if let Some((index, _)) = self.exports.iter().find(|(_, export)| export.readonly()) {
            return Err(PyTypeError::new_err(format!(
                "{name}[{index}] is read-only"
            )));
        }
        let mut ranges = Vec::new();
        for (index, segments) in self.values.iter().enumerate() {
            ranges.extend(
                (segments.iter()).map(|segment| (segment.start.addr(), segment.length, index)),
            );
        }
        ranges.sort_unstable();
        for &[(start, length, index), (next_start, _, next_index)] in ranges.array_windows() {
            if start + length > next_start {
                let message = format!("{name}[{index}] overlaps {name}[{next_index}]");
                return Err(PyValueError::new_err(message));
            }
        }
        // SAFETY: `exports` keeps the memory allocated, and the segments are writable and
        // disjoint. As with `socket.recv_into`, the caller must not access it during the call.
        Ok(self.map_segments(|Segment { start, length }| unsafe {
            std::slice::from_raw_parts_mut(start, length)
        }))
    }

    fn map_segments<T>(&self, convert: impl Fn(Segment) -> T) -> Vec<Vec<T>> {
        (self.values.iter())
            .map(|segments| segments.iter().copied().map(&convert).collect())
            .collect()
    }
}

fn export_buffer(object: &Bound<'_, PyAny>) -> PyResult<PyUntypedBuffer> {
    // A memoryview fills in the shape and strides that some exporters omit, such as ctypes.
    let view = match PyMemoryView::from(object) {
        Err(_) if is_tensor(object)? => PyMemoryView::from(&view_tensor_as_array(object)?)?,
        view => view?,
    };
    let is_scalar = view
        .getattr(intern!(object.py(), "ndim"))?
        .extract::<usize>()?
        == 0;
    let export = match is_scalar {
        true => PyUntypedBuffer::get(&view.call_method1("cast", ("B",))?)?,
        false => PyUntypedBuffer::get(&view)?,
    };
    // In a struct format, field names stand between colons.
    let format: String = view.getattr(intern!(object.py(), "format"))?.extract()?;
    let mut type_codes = format.split(':').step_by(2);
    let exporter_type = view.getattr(intern!(object.py(), "obj"))?.get_type();
    let is_ctypes = exporter_type.hasattr(intern!(object.py(), "_b_base_"))?;
    if type_codes.any(|codes| codes.contains('O'))
        || export.suboffsets().is_some()
        || (is_ctypes && has_ctypes_pointer(&exporter_type)?)
    {
        return Err(PyTypeError::new_err("the buffer holds pointers, not data"));
    }
    Ok(export)
}

/// The buffer format of a union or a packed structure omits its fields.
fn has_ctypes_pointer(data_type: &Bound<'_, PyType>) -> PyResult<bool> {
    let python = data_type.py();
    if data_type.hasattr(intern!(python, "_fields_"))? {
        // A structure also has the fields of its base classes.
        for base in data_type.mro() {
            let Some(fields) = base.getattr_opt("_fields_")? else {
                continue;
            };
            for field in fields.try_iter()? {
                if has_ctypes_pointer(field?.get_item(1)?.cast()?)? {
                    return Ok(true);
                }
            }
        }
        return Ok(false);
    }
    let Some(element) = data_type.getattr_opt(intern!(python, "_type_"))? else {
        // Only a function pointer has flags.
        return data_type.hasattr("_flags_");
    };
    match element.cast::<PyType>() {
        // An array has a length, and a pointer has none.
        Ok(element) => {
            Ok(!data_type.hasattr(intern!(python, "_length_"))? || has_ctypes_pointer(element)?)
        }
        Err(_) => Ok(matches!(element.extract()?, 'O' | 'z' | 'Z')),
    }
}

fn is_tensor(object: &Bound<'_, PyAny>) -> PyResult<bool> {
    let modules = object.py().import("sys")?.getattr("modules")?;
    match modules.get_item("torch") {
        Ok(torch) => object.is_instance(&torch.getattr("Tensor")?),
        Err(_) => Ok(false),
    }
}

/// PyTorch has no buffer protocol, and NumPy has no bfloat16 or float8, so small elements are
/// viewed as integers. Every step shares the tensor's memory.
fn view_tensor_as_array<'py>(tensor: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let torch = tensor.py().import("torch")?;
    let tensor = tensor.call_method0("detach")?;
    let tensor = match tensor.call_method0("element_size")?.extract()? {
        1 => tensor.call_method1("view", (torch.getattr("uint8")?,))?,
        2 => tensor.call_method1("view", (torch.getattr("int16")?,))?,
        _ => tensor,
    };
    tensor.call_method0("numpy")
}

/// Appends the contiguous runs of `export` in row-major order.
fn append_segments(export: &PyUntypedBuffer, segments: &mut Vec<Segment>) -> PyResult<()> {
    if export.len_bytes() == 0 {
        return Ok(());
    }
    let mut axes: Vec<_> = export.shape().iter().zip(export.strides()).collect();
    let mut length = export.item_size();
    while let Some((count, _)) =
        axes.pop_if(|&mut (&count, &stride)| count == 1 || stride == length as isize)
    {
        length *= count;
    }
    let segment_count = export.len_bytes() / length;
    if segment_count > MAX_SEGMENTS_PER_BUFFER {
        return Err(PyValueError::new_err(format!(
            "the buffer has {segment_count} separate ranges of {length} bytes, but the limit is \
             {MAX_SEGMENTS_PER_BUFFER}; make it contiguous"
        )));
    }
    segments.extend((0..segment_count).map(|mut index| {
        let mut start = export.buf_ptr().cast::<u8>();
        for &(&count, &stride) in axes.iter().rev() {
            start = start.wrapping_offset((index % count) as isize * stride);
            index /= count;
        }
        Segment { start, length }
    }));
    Ok(())
}
