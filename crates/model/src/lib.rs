//! The simulated model: prefix hashes, block derivation, generation and the cost model.
//! `docs/internals/model.md` is the definition.

mod block;
mod config;
mod device;
pub mod duration;
mod hardware;
mod prefix_set;
mod prompt;
mod sequence;
mod wear;

pub use block::{DigestHasher, compute_digest, derive_digest, fill_block, fill_block_part, mix};
pub use config::{EngineKind, MAX_CONTEXT_TOKENS, ModelConfig};
pub use device::FifoDevice;
pub use hardware::{
    GROWTH_MEMORY_DIVISOR, HardwareProfile, SPLIT_OVERHEAD, compute_context_factor,
    serialize_exact_size,
};
pub use prefix_set::{PrefixSet, SharedPrefix};
pub use prompt::{PrefixHasher, build_prompt, derive_namespace, extend_prompt, split_blocks};
pub use sequence::{PrefixState, Sequence, generate_answer, generate_reference};
pub use wear::{RATED_DRIVE_WRITES_PER_DAY, RATED_DRIVE_YEARS, project_drive_life_years};
