"""The parts of LMCache's keys through which the connector informs the L2 adapter.

An L2 adapter does not learn an object's request, and a store may be delayed by any time. Each key
therefore has the generation of its request's scope. The L1 tier uses the whole key, so a later
generation misses the object. The pool's key omits the generation, so that a dropped record of another
salt loses nothing there. The adapter instead serves only keys of the current generation.
"""

import json
import re
import secrets
from dataclasses import dataclass, replace
from typing import Self

from kvfleet import hash_salt
from kvfleet._scopes import (
    hash_salt_factors,
    parse_dropped_counts,
    parse_epoch,
    parse_owner,
)
from kvfleet.lmcache.scopes import SERVER_ROLLBACK_FIELD

# `KvfleetLMCacheConnector` puts this before the model's name, which is the first field of a key.
# Unlike the salt, that field cannot be set by a request. The keys of stored values include it.
MODEL_NAME_PREFIX = "kvfleet2:epoch:"

_DERIVED_SALT_PREFIX = "kvfleet-"
# LMCache forbids these characters, and limits the encoded `KeySalt` to 128.
_PLAIN_SALT = re.compile(rf"(?!{_DERIVED_SALT_PREFIX})[^@/\\\0]{{0,64}}")
_ENCODED_SALT = re.compile(
    "([0-9a-f]{8})-([0-9a-f]{16})-([0-9a-f]{16})-([0-9a-f]+)-(.*)", re.DOTALL
)


def hash_generation(scope: str) -> str:
    """The epoch alone returns to an earlier value when the log drops a deletion's record."""
    factors = [
        parse_epoch(scope),
        sorted(parse_dropped_counts(scope).items()),
        parse_owner(scope),
    ]
    return hash_salt_factors(None, factors)[:16]


def hash_adapter_path(path: str) -> str:
    return hash_salt_factors(path, [])[:8]


@dataclass(frozen=True)
class KeySalt:
    """What the connector gives LMCache in place of a request's `cache_salt`."""

    # The `hash_adapter_path` of the request's LoRA adapter, by which a rank finds its transfers.
    adapter_hash: str
    # The `hash_salt` of the request's `cache_salt`.
    salt_hash: int
    generation: str
    # The LMCache server's count of scopes that may repeat an earlier generation.
    rollback_count: int
    # The only field that the pool's key has.
    pool_salt: str

    @classmethod
    def from_request(
        cls, cache_salt: str, namespace: str, adapter_path: str, scope: str | None
    ) -> Self:
        """`namespace` identifies the weights that the model's name does not."""
        pool_salt = cache_salt
        if namespace or not _PLAIN_SALT.fullmatch(cache_salt):
            pool_salt = (
                _DERIVED_SALT_PREFIX + hash_salt_factors(cache_salt, [namespace])[:48]
            )
        return cls(
            hash_adapter_path(adapter_path),
            hash_salt(cache_salt or None),
            hash_generation(scope) if scope else secrets.token_hex(8),
            json.loads(scope)[SERVER_ROLLBACK_FIELD] if scope else 0,
            pool_salt,
        )

    @classmethod
    def decode(cls, text: str) -> Self:
        if not (match := _ENCODED_SALT.fullmatch(text)):
            raise ValueError(
                "the salt is not from KvfleetLMCacheConnector of this release"
            )
        return cls(match[1], int(match[2], 16), match[3], int(match[4], 16), match[5])

    def encode(self) -> str:
        return (
            f"{self.adapter_hash}-{self.salt_hash:016x}-{self.generation}-"
            f"{self.rollback_count:x}-{self.pool_salt}"
        )

    def with_unique_generation(self) -> Self:
        """No request finds an object with the result, and the pool neither stores nor serves one."""
        return replace(self, generation=secrets.token_hex(8))
