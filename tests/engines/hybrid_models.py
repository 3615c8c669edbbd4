"""Small random models with sliding windows."""

import shutil
from pathlib import Path

import torch
from harness import download_model
from transformers import (
    AutoModelForCausalLM,
    Gemma3TextConfig,
    Gemma4TextConfig,
    MistralConfig,
)

# One more than a multiple of the block size, so that a window can end at a block's edge.
WINDOW_TOKENS = 129
_SLIDING, _FULL = "sliding_attention", "full_attention"
# The large weights make every answer depend strongly on the cached blocks.
_SETTINGS = {
    "vocab_size": 49152,
    "hidden_size": 128,
    "intermediate_size": 256,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "head_dim": 64,
    "max_position_embeddings": 2048,
    "initializer_range": 0.1,
    "sliding_window": WINDOW_TOKENS,
    "tie_word_embeddings": False,
}
MODEL_CONFIGS = {
    # Groups with equal blocks, of which the last has fewer layers.
    "gemma3": lambda: Gemma3TextConfig(
        **_SETTINGS,
        num_hidden_layers=5,
        layer_types=[_SLIDING, _FULL, _SLIDING, _SLIDING, _FULL],
    ),
    # Groups with different block sizes, and two layers that read the cache of others.
    "gemma4": lambda: Gemma4TextConfig(
        **_SETTINGS,
        num_hidden_layers=5,
        layer_types=[_SLIDING, _SLIDING, _FULL, _SLIDING, _FULL],
        num_kv_shared_layers=2,
        global_head_dim=32,
        hidden_size_per_layer_input=0,
    ),
    # Only sliding windows.
    "mistral": lambda: MistralConfig(**_SETTINGS, num_hidden_layers=3),
}


def create_hybrid_model(directory: Path, name: str) -> Path:
    torch.manual_seed(1)
    path = directory / name
    AutoModelForCausalLM.from_config(MODEL_CONFIGS[name]()).save_pretrained(path)
    for file_name in ["tokenizer.json", "tokenizer_config.json"]:
        shutil.copy(download_model() / file_name, path)
    return path
