"""Identifies the contents of a model's or a LoRA adapter's directory."""

import glob
import hashlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def list_files(root: Path) -> list[Path]:
    """Return the files at any depth, in any format, since each loader has its own conventions.

    Hidden files and Markdown are omitted: they differ between downloads of the same weights.
    """
    if root.is_file():
        return [root]
    # Unlike `Path.glob`, this follows symbolic links and skips hidden names.
    paths = (root / name for name in glob.glob("**", root_dir=root, recursive=True))
    return sorted(path for path in paths if path.is_file() and path.suffix != ".md")


def hash_files(root: Path) -> dict[str, str]:
    """Return the hash of each of `list_files`, by its path relative to `root`."""

    def hash_file(path: Path) -> tuple[str, str]:
        with path.open("rb") as file:
            digest = hashlib.file_digest(file, "sha256")
        return str(path.relative_to(root)), digest.hexdigest()

    with ThreadPoolExecutor() as executor:
        return dict(executor.map(hash_file, list_files(root)))
