package summary

import (
	"bytes"
	"fmt"
	"html"
	"math"
)

// The dimensions are in pixels.
const (
	leftMargin, plotWidth, legendWidth = 70.0, 1100.0, 170.0
	titleHeight, panelHeight           = 55.0, 170.0
	legendLineHeight                   = 15.0
)

var seriesColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000", "#999999"}

type point struct{ second, value float64 }

type series struct {
	name   string
	points []point
}

// panel is one chart. All panels share the time axis.
type panel struct {
	title  string
	series []series
	// ticks are the values of the equidistant grid lines, ascending. Points beyond them are clamped.
	ticks         []float64
	isLogarithmic bool
}

// RenderPlot returns an SVG image of the latency, the failures and the nodes' load over time.
func (s *Summary) RenderPlot() []byte {
	panels := append(s.buildClientPanels(), s.Workloads[0].buildNodePanels()...)
	var image bytes.Buffer
	fmt.Fprintf(&image, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %g %g" font-family="sans-serif" `+
		`font-size="12"><rect width="100%%" height="100%%" fill="white"/>`+"\n",
		leftMargin+plotWidth+legendWidth, float64(len(panels))*(titleHeight+panelHeight)+titleHeight/2)
	for index, panel := range panels {
		fmt.Fprintf(&image, `<g transform="translate(%g %g)">`+"\n",
			leftMargin, titleHeight+float64(index)*(titleHeight+panelHeight))
		s.Workloads[0].drawTimeAxis(&image)
		panel.drawChart(&image, s.Workloads[0].getPixelsPerSecond())
		image.WriteString("</g>\n")
	}
	image.WriteString("</svg>\n")
	return image.Bytes()
}

func (s *Summary) buildClientPanels() []panel {
	var latencies, failures []series
	for index, workload := range s.Workloads {
		var p50, p99, longest, failed []point
		for _, interval := range workload.merged.Seconds {
			second := float64(interval.StartSecond) + 0.5
			p50 = append(p50, point{second, interval.P50})
			p99 = append(p99, point{second, interval.P99})
			longest = append(longest, point{second, interval.LongestStall})
			failed = append(failed, point{second, float64(countFailures(interval))})
		}
		latencies = append(latencies, series{workload.Name + " p99", p99})
		if index == 0 {
			latencies = append(latencies, series{workload.Name + " longest", longest})
			latencies = append(latencies, series{workload.Name + " p50", p50})
		}
		failures = append(failures, series{workload.Name, failed})
	}
	return []panel{
		{
			title: "Commit latency in ms (a failure is infinitely slow)", series: latencies,
			ticks: []float64{0.1, 1, 10, 100, 1000, 10000}, isLogarithmic: true,
		},
		newLinearPanel("Failed requests per second", failures),
	}
}

func (w *Workload) buildNodePanels() []panel {
	if len(w.merged.Nodes) == 0 {
		return nil
	}
	var requestSeries, coreSeries []series
	for nodeIndex, node := range w.merged.Nodes {
		var requests, cores []point
		for index := 1; index < len(node.Samples); index++ {
			pair := node.Samples[index-1 : index+1]
			load := computeLoad(pair)
			for _, sample := range pair {
				second := max(0, w.getOffset(sample.UnixSeconds))
				requests = append(requests, point{second, load.requestsPerSecond})
				cores = append(cores, point{second, load.coreCount})
			}
		}
		name := fmt.Sprint("node ", nodeIndex)
		requestSeries = append(requestSeries, series{name, requests})
		coreSeries = append(coreSeries, series{name, cores})
	}
	return []panel{
		newLinearPanel("Answered requests per second", requestSeries), newLinearPanel("Busy cores", coreSeries),
	}
}

func newLinearPanel(title string, allSeries []series) panel {
	maximum := 1.0
	for _, series := range allSeries {
		for _, point := range series.points {
			maximum = max(maximum, point.value)
		}
	}
	step := roundUpStep(maximum / 5)
	ticks := make([]float64, int(math.Ceil(maximum/step))+1)
	for index := range ticks {
		ticks[index] = float64(index) * step
	}
	return panel{title: title, series: allSeries, ticks: ticks}
}

// roundUpStep rounds a positive step up to 1, 2 or 5 times a power of 10.
func roundUpStep(step float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(step)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*magnitude >= step {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}

func (w *Workload) getPixelsPerSecond() float64 { return plotWidth / max(1, w.merged.DurationSeconds) }

// drawTimeAxis draws the labels of the seconds, and shades the duration of each fault.
func (w *Workload) drawTimeAxis(image *bytes.Buffer) {
	scale, duration := w.getPixelsPerSecond(), w.merged.DurationSeconds
	for _, fault := range w.Faults {
		start, end := w.getOffset(fault.StartUnixSeconds), min(duration, w.getOffset(fault.EndUnixSeconds))
		fmt.Fprintf(image, `<rect x="%.1f" width="%.1f" height="%g" fill="#fdeccd"/>`+"\n",
			start*scale, max(1, (end-start)*scale), panelHeight)
		fmt.Fprintf(image, `<text transform="translate(%.1f 2) rotate(90)" font-size="10">%s</text>`+"\n",
			start*scale-9, html.EscapeString(fault.Name))
	}
	for second := 0.0; second <= duration; second += roundUpStep(max(1, duration/15)) {
		fmt.Fprintf(image, `<text x="%.1f" y="%g" text-anchor="middle">%g s</text>`+"\n",
			second*scale, panelHeight+legendLineHeight, second)
	}
}

func (p panel) getY(value float64) float64 {
	low, high := p.ticks[0], p.ticks[len(p.ticks)-1]
	value = min(max(value, low), high)
	if p.isLogarithmic {
		return panelHeight * math.Log(high/value) / math.Log(high/low)
	}
	return panelHeight * (high - value) / (high - low)
}

func (p panel) drawChart(image *bytes.Buffer, pixelsPerSecond float64) {
	fmt.Fprintf(image, `<text y="-10" font-weight="bold">%s</text>`+"\n", p.title)
	for _, tick := range p.ticks {
		fmt.Fprintf(image, `<path d="M0 %.1f h%g" stroke="#ddd"/>`, p.getY(tick), plotWidth)
		fmt.Fprintf(image, `<text x="-6" y="%.1f" text-anchor="end">%.6g</text>`+"\n", p.getY(tick)+4, tick)
	}
	for index, series := range p.series {
		color := seriesColors[index%len(seriesColors)]
		fmt.Fprintf(image, `<polyline fill="none" stroke="%s" points="`, color)
		for _, point := range series.points {
			fmt.Fprintf(image, "%.1f,%.1f ", point.second*pixelsPerSecond, p.getY(point.value))
		}
		image.WriteString("\"/>\n")
		if len(p.series) <= len(seriesColors) {
			fmt.Fprintf(image, `<text x="%g" y="%g" fill="%s">%s</text>`+"\n",
				plotWidth+20, float64(index+1)*legendLineHeight, color, html.EscapeString(series.name))
		}
	}
}
