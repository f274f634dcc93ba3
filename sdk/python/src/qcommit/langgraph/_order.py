"""The order of a thread's checkpoints.

LangGraph orders checkpoints by their IDs, which come from the workers' clocks. A worker with a slow clock would then
store checkpoints that precede the state from which it has computed them. So the position of a checkpoint is its ID,
preceded by the greater IDs in the position of what it must follow. Positions are compared lexicographically. With
synchronized clocks, each is only the ID. The order in which checkpoints are stored does not matter.
"""

from langgraph.checkpoint.base.id import uuid6

# A namespace and a checkpoint ID.
CheckpointKey = tuple[str, str]
# Checkpoint IDs in descending order.
Position = tuple[str, ...]

# A returned checkpoint has this field if its position is more than its ID, so that a copy gets the same position.
FOLLOWS_FIELD = "qcommit_follows"


def create_position(lower_bound: Position, checkpoint_id: str) -> Position:
    """Return the least position that ends with `checkpoint_id` and is not less than `lower_bound`."""
    # Checkpoints of two namespaces can have one ID.
    if lower_bound[-1:] == (checkpoint_id,):
        return lower_bound
    return *(other_id for other_id in lower_bound if other_id >= checkpoint_id), checkpoint_id


def is_ahead_of_clock(position: Position) -> bool:
    """Report whether the ID of a checkpoint that this process creates now would precede `position`."""
    return position > (str(uuid6(node=0, clock_seq=0)),)
