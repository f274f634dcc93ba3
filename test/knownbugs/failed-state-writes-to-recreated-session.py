"""The state of a failed Agents run is resumed without its resumeToken, after its session was recreated."""

from harness.vitest import find_failure
from harness.workspace import run_script

TEST_NAME = "a failed state without a token stores nothing in a recreated session"

run_script(lambda workspace: find_failure(workspace, "openai-agents-runs.test.ts", TEST_NAME))
