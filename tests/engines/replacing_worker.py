"""A rank whose model's parent directory is replaced as soon as the weights are loaded."""

from pathlib import Path

from vllm.v1.worker.cpu_worker import CPUWorker


class ReplacingWorker(CPUWorker):
    def load_model(self, **options) -> None:
        super().load_model(**options)
        parent = Path(self.model_config.model).parent
        if (replacement := parent.with_name("next")).exists():
            parent.rename(parent.with_name("previous"))
            replacement.rename(parent)
            # The new entry hides the rename from a check of file times.
            (parent / "engine.log").touch()
        else:
            # Like `cp -a`, this looks like a rename to such a check.
            for directory in [parent, parent.parent]:
                directory.chmod(directory.stat().st_mode)
