//! The inner loops of `token_ids` and `long_string` for CPUs that can permute and compress 64 bytes.
//! Each window takes a fixed number of instructions, whatever it contains.

use std::arch::x86_64::*;
use std::array::from_fn;

use super::long_string::ESCAPED_BYTES;
use super::masks::WINDOW_BYTES;
use super::token_ids::IdMasks;

/// The most ids in one window: a vector of `u32`.
const WINDOW_ID_COUNT: usize = 16;

/// Proof that the CPU has the features that this module enables.
#[derive(Clone, Copy, Debug)]
pub(super) struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("avx512vbmi2")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("lzcnt")
            && is_x86_feature_detected!("popcnt");
        is_supported.then_some(Self(()))
    }

    /// Appends the elements at the start of `input` that take the fast path, and returns their length.
    pub fn parse_ids(self, input: &[u8], ids: &mut Vec<u32>) -> usize {
        // SAFETY: `detect` found the features.
        unsafe { parse_ids(input, ids) }
    }

    /// Decodes the start of `input`, up to a quote, a control character or an escape that is
    /// incomplete or not in [`ESCAPED_BYTES`]. Returns the number of bytes decoded.
    pub fn decode_string(self, input: &[u8], output: &mut Vec<u8>) -> usize {
        // SAFETY: `detect` found the features.
        unsafe { decode_string(input, output) }
    }
}

/// Loads the start of `input`. A shorter input is padded with zeros.
#[inline]
#[target_feature(enable = "avx512bw")]
fn load_window(input: &[u8]) -> __m512i {
    let pointer = input.as_ptr();
    // SAFETY: either load reads only bytes of `input`, since masked bytes are not accessed.
    unsafe {
        match input.len() {
            WINDOW_BYTES.. => _mm512_loadu_si512(pointer.cast()),
            length => _mm512_maskz_loadu_epi8((1 << length) - 1, pointer.cast()),
        }
    }
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn build_vector(get_byte: impl Fn(u8) -> u8) -> __m512i {
    load_window(&from_fn::<_, WINDOW_BYTES, _>(|index| {
        get_byte(index as u8)
    }))
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn find_byte(window: __m512i, byte: u8) -> u64 {
    _mm512_cmpeq_epi8_mask(window, _mm512_set1_epi8(byte as i8))
}

/// Appends the first `count` elements of `vector`.
///
/// # Safety
/// `T` is an integer type, and `count` of them fit in `vector`.
#[inline]
#[target_feature(enable = "avx512bw")]
unsafe fn append_elements<T>(output: &mut Vec<T>, vector: __m512i, count: usize) {
    output.reserve(WINDOW_BYTES / size_of::<T>());
    // SAFETY: the reserved capacity holds the whole vector, which initializes `count` elements.
    unsafe {
        _mm512_storeu_si512(output.as_mut_ptr().add(output.len()).cast(), vector);
        output.set_len(output.len() + count);
    }
}

#[target_feature(enable = "avx512vbmi,avx512vbmi2,bmi2,lzcnt,popcnt")]
fn parse_ids(input: &[u8], ids: &mut Vec<u32>) -> usize {
    let byte_indices = build_vector(|index| index);
    // Two vectors hold 8 bytes for each element, in the order that `packus` interleaves again.
    let element_indices =
        [0, 2].map(|offset| build_vector(|index| index / 16 * 4 + index / 8 % 2 + offset));
    let distances_to_end = build_vector(|index| 8 - index % 8);
    let mut index = 0;
    loop {
        let window = load_window(&input[index..]);
        let values = _mm512_sub_epi8(window, _mm512_set1_epi8(b'0' as i8));
        let mut masks = IdMasks {
            commas: find_byte(window, b','),
            digits: _mm512_cmple_epu8_mask(values, _mm512_set1_epi8(9)),
            spaces: find_byte(window, b' '),
            zeros: find_byte(window, b'0'),
        };
        masks.commas = _pdep_u64((1 << WINDOW_ID_COUNT) - 1, masks.commas);
        let Some(byte_count) = masks.measure_elements() else {
            return index;
        };
        let digits = _mm512_maskz_mov_epi8(masks.digits, values);
        let ends = _mm512_maskz_compress_epi8(masks.commas, byte_indices);
        let starts = _mm512_maskz_compress_epi8(masks.commas << 1 | 1, byte_indices);
        let convert_quads = |elements| {
            let sources =
                _mm512_sub_epi8(_mm512_permutexvar_epi8(elements, ends), distances_to_end);
            let in_element =
                _mm512_cmpge_epi8_mask(sources, _mm512_permutexvar_epi8(elements, starts));
            let aligned = _mm512_maskz_permutexvar_epi8(in_element, sources, digits);
            let pairs = _mm512_maddubs_epi16(aligned, _mm512_set1_epi16(1 << 8 | 10));
            _mm512_madd_epi16(pairs, _mm512_set1_epi32(1 << 16 | 100))
        };
        let quads = _mm512_packus_epi32(
            convert_quads(element_indices[0]),
            convert_quads(element_indices[1]),
        );
        let numbers = _mm512_madd_epi16(quads, _mm512_set1_epi32(1 << 16 | 10_000));
        // SAFETY: `commas` has at most `WINDOW_ID_COUNT` bits.
        unsafe { append_elements(ids, numbers, masks.commas.count_ones() as usize) };
        index += byte_count;
    }
}

#[target_feature(enable = "avx512vbmi,avx512vbmi2,bmi2,lzcnt,popcnt")]
fn decode_string(input: &[u8], output: &mut Vec<u8>) -> usize {
    const ODD_BITS: u64 = 0xAAAA_AAAA_AAAA_AAAA;
    let table = [0, WINDOW_BYTES].map(|start| load_window(&ESCAPED_BYTES[start..]));
    let mut index = 0;
    loop {
        let window = load_window(&input[index..]);
        let backslashes = find_byte(window, b'\\');
        // Every second backslash of a run starts an escape. The subtraction borrows through a run
        // that starts at an even bit, which inverts the pattern there.
        let escapes =
            ((backslashes << 1 | ODD_BITS).wrapping_sub(backslashes) ^ ODD_BITS) & backslashes;
        let escaped = escapes << 1;
        let replacements = _mm512_permutex2var_epi8(table[0], window, table[1]);
        let unsupported = escaped & (find_byte(replacements, 0) | _mm512_movepi8_mask(window));
        let stops = _mm512_cmplt_epu8_mask(window, _mm512_set1_epi8(0x20))
            | find_byte(window, b'"') & !escaped
            | unsupported >> 1;
        // An escape that starts in the last byte is left to the next window.
        let mut byte_count = WINDOW_BYTES - (escapes >> 63) as usize;
        let mut kept = !escapes;
        if stops != 0 {
            std::hint::cold_path();
            byte_count = stops.trailing_zeros() as usize;
            kept &= (1 << byte_count) - 1;
        }
        let decoded = _mm512_mask_mov_epi8(window, escaped, replacements);
        let decoded = _mm512_maskz_compress_epi8(kept, decoded);
        // SAFETY: `kept` has one bit for each byte of a vector.
        unsafe { append_elements(output, decoded, kept.count_ones() as usize) };
        index += byte_count;
        if stops != 0 {
            return index;
        }
    }
}
