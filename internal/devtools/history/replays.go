package history

import "time"

// checkReplayRefusals reports a retry that was refused as a replay within dedupWindow of the first attempt.
func (s *sessionHistory) checkReplayRefusals(dedupWindow time.Duration) {
	firstAttempts := map[string]*event{}
	for _, attempt := range s.events {
		commitID := attempt.Request.CommitID
		if firstAttempts[commitID] == nil {
			firstAttempts[commitID] = attempt
		}
		first := firstAttempts[commitID]
		age := time.Duration(attempt.ReturnTime - first.CallTime)
		if attempt.Error == errorReplayed && age < dedupWindow {
			s.reportViolation(PropertyDeduplication, []*event{first, attempt},
				"commit ID %q was refused as a replay after %v, expected at least %v", commitID, age, dedupWindow)
		}
	}
}
