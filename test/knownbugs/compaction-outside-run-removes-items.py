"""Another worker adds an item while runCompaction waits for the model."""

from harness.vitest import find_failure
from harness.workspace import run_script

TEST_NAME = "a compaction outside a run keeps another worker's item"

run_script(lambda workspace: find_failure(workspace, "openai-agents-runs.test.ts", TEST_NAME))
