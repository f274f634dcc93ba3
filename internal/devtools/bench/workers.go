package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"
)

// WorkerOptions configure RunWorkers.
type WorkerOptions struct {
	// Name is the workload of the report.
	Name string
	// Command starts one worker, which reads a workerJob and prints a workerResult for each request.
	Command      []string
	ProcessCount int
	Endpoints    []string
	// Rate is the mean commit rate of all ProcessCount workers together.
	Rate                      float64
	StartTime                 time.Time
	Warmup, Duration, Timeout time.Duration
}

// workerJob is the standard input of a worker. Its load lasts from -WarmupSeconds to DurationSeconds,
// counted from OriginUnixSeconds.
type workerJob struct {
	Endpoints         []string `json:"endpoints"`
	SessionPrefix     string   `json:"session_prefix"`
	Rate              float64  `json:"rate"`
	OriginUnixSeconds float64  `json:"origin_unix_s"`
	WarmupSeconds     float64  `json:"warmup_s"`
	DurationSeconds   float64  `json:"duration_s"`
	TimeoutSeconds    float64  `json:"timeout_s"`
}

// workerResult describes one request. Its times count from the job's origin.
type workerResult struct {
	// CommitSize is the size of a commit's messages, or 0 for a tail read.
	CommitSize       int          `json:"commit_size"`
	ScheduledSeconds float64      `json:"scheduled_s"`
	StartSeconds     float64      `json:"start_s"`
	EndSeconds       float64      `json:"end_s"`
	Error            *workerError `json:"error"`
	Violation        string       `json:"violation"`
}

type workerError struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *workerError) Error() string { return e.Message }

// RunWorkers measures load that other programs generate, such as those that use the other SDKs.
func RunWorkers(ctx context.Context, options WorkerOptions) (*Report, error) {
	common := Options{
		Workload: "fleet", Rate: options.Rate, StartTime: options.StartTime, Warmup: options.Warmup,
		Duration: options.Duration,
	}
	common.applyDefaults()
	if err := common.validateValues(); err != nil {
		return nil, err
	}
	if options.ProcessCount < 1 {
		return nil, fmt.Errorf("process count is %d; expected at least 1", options.ProcessCount)
	}
	origin, recorder := options.StartTime.Add(options.Warmup), newRecorder(options.Duration)
	workers, ctx := errgroup.WithContext(ctx)
	for range options.ProcessCount {
		job := workerJob{
			Endpoints: options.Endpoints, SessionPrefix: "bench/" + rand.Text() + "/",
			Rate: options.Rate / float64(options.ProcessCount), OriginUnixSeconds: float64(origin.UnixMicro()) / 1e6,
			WarmupSeconds: options.Warmup.Seconds(), DurationSeconds: options.Duration.Seconds(),
			TimeoutSeconds: options.Timeout.Seconds(),
		}
		workers.Go(func() error { return runWorker(ctx, options.Command, job, recorder) })
	}
	if err := workers.Wait(); err != nil {
		return nil, fmt.Errorf("worker %q: %w", options.Command, err)
	}
	settings := Settings{Workload: options.Name, Payload: PayloadText, Rate: options.Rate, RunID: common.RunID}
	return newReport(settings, recorder.copyResults(origin, options.Duration), recorder.copyFindings()), nil
}

func runWorker(ctx context.Context, arguments []string, job workerJob, recorder *recorder) error {
	input, err := json.Marshal(job)
	if err != nil {
		return err
	}
	ctx, killWorker := context.WithCancel(ctx)
	defer killWorker()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	if err = recorder.recordWorkerResults(output); err != nil {
		killWorker()
	}
	return errors.Join(err, command.Wait())
}

func (r *recorder) recordWorkerResults(output io.Reader) error {
	for decoder := json.NewDecoder(output); decoder.More(); {
		var result workerResult
		if err := decoder.Decode(&result); err != nil {
			return fmt.Errorf("decode a result: %w", err)
		}
		scheduledTime := time.Duration(result.ScheduledSeconds * float64(time.Second))
		endTime := time.Duration(result.EndSeconds * float64(time.Second))
		if scheduledTime >= 0 && !r.isMeasured(scheduledTime) {
			return fmt.Errorf("scheduled_s is %v; expected less than %d", result.ScheduledSeconds, len(r.seconds))
		}
		r.recordLatency(schedulingLag, scheduledTime, time.Duration(result.StartSeconds*float64(time.Second)), nil)
		var requestError error
		if result.Error != nil {
			requestError = result.Error
		}
		if result.CommitSize > 0 {
			r.recordCommit(result.CommitSize, scheduledTime, endTime, requestError)
		} else {
			r.recordRequest(tailRead, scheduledTime, endTime, requestError)
		}
		if result.Violation != "" {
			r.recordViolation(endTime, result.Violation)
		}
	}
	return nil
}
