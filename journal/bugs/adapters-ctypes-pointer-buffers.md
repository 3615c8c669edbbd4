# `get` accepted ctypes objects that hold pointers

Found by an independent tester (a model) of the adapters and pool clients.

`get` accepted a `c_char_p`, and a `Union` with a `py_object`, as buffers. Python would follow the overwritten pointer.

**Cause.** Only the format code `O` was rejected, and a union's format omits its fields.

**Fix.** A ctypes type is searched at any depth for objects, strings, typed pointers and functions. `c_void_p` is still
accepted, because Python reads it as an integer.

**Test.** `tests/engines/test_pool_client.py`: `test_ctypes_pointers_are_rejected_at_any_depth`.

**Cost.** Two attribute lookups for each buffer, and a few more for a ctypes object; not measured.
