package buffer

import "time"

// A longer pause in the progress of the uploads may be an outage.
const maxProgressGap = 2 * time.Second

// uploadProgress measures the rate of unfinished uploads since their last pause. The zero value is valid.
type uploadProgress struct {
	startTime, updateTime time.Duration
	size                  float64
}

func (p *uploadProgress) addBytes(now time.Duration, size float64) {
	p.size += size
	if p.updateTime == 0 || now-p.updateTime >= maxProgressGap {
		*p = uploadProgress{startTime: now}
	}
	p.updateTime = now
}

// getRate returns bytes per second, if the progress continues and has lasted for minDuration, which is positive.
func (p *uploadProgress) getRate(now, minDuration time.Duration) (rate float64, isKnown bool) {
	duration := p.updateTime - p.startTime
	if duration < minDuration || now-p.updateTime >= maxProgressGap {
		return 0, false
	}
	return p.size / duration.Seconds(), true
}
