# LMCache's keys omitted the block size

A CPU engine with `--block-size 32` loaded chunks that one with 128 had stored, and gave other tokens for 5 of 5 prompts. LMCache's chunks look independent of
the block size, but the CPU back end packs the keys of each block. The digest of the settings now has the block size, and each rank's attention back end,
instruction set and platform, as the fingerprint of the other connectors already did. The same prompts now miss, and engines with equal settings still hit.
