package bench

import "time"

// BuildReport returns the report of 1,000 commits per second. A negative latency is a failure.
func BuildReport(startTime time.Time, secondCount int, getLatency func(second, index int) time.Duration) *Report {
	duration := time.Duration(secondCount) * time.Second
	recorder := newRecorder(duration)
	for second := range secondCount {
		for index := range 1000 {
			scheduledTime, latency := time.Duration(second*1000+index)*time.Millisecond, getLatency(second, index)
			if latency < 0 {
				recorder.recordCommit(100, scheduledTime, scheduledTime-latency, errOverloaded)
			} else {
				recorder.recordCommit(100, scheduledTime, scheduledTime+latency, nil)
			}
		}
	}
	return newReport(Settings{Workload: "fleet"}, recorder.copyResults(startTime, duration), recorder.copyFindings())
}
