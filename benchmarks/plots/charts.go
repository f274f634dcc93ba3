package main

import (
	"bytes"
	"cmp"
	"fmt"
	"image/color"
	"maps"
	"os"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

const (
	chartWidth, chartHeight = 720, 270 // In points.
	// referenceRate is the load, in commits per second, of the charts that vary another parameter.
	referenceRate = 30_000
)

var systemColors = map[string]color.Color{
	"qcommit":    color.RGBA{G: 0x72, B: 0xb2, A: 0xff},
	"PostgreSQL": color.RGBA{R: 0xd5, G: 0x5e, A: 0xff},
}

var markerShapes = []draw.GlyphDrawer{draw.CircleGlyph{}, draw.BoxGlyph{}, draw.PyramidGlyph{}}

// chart shows the commit p99 against one parameter. Both axes are logarithmic.
type chart struct {
	title, xLabel string
	xTicks        []float64
	// selectPoint returns the series of a measurement, its x value, and whether the chart includes it.
	selectPoint func(m measurement) (seriesName string, x float64, isIncluded bool)
}

var charts = []chart{
	{
		title:  "Latency against load: 3 nodes on one machine",
		xLabel: "Commits per second",
		xTicks: []float64{10_000, 20_000, 30_000, 50_000, 100_000, 200_000},
		selectPoint: func(m measurement) (string, float64, bool) {
			name := m.System + ", " + m.Workload + ", " + english.Plural(int(m.ClientCount), "client", "")
			return name, m.CommitsPerSecond, m.Network == networkLoopback
		},
	},
	{
		title:  "Latency against client count: 30,000 commits/s, 3 nodes on one machine",
		xLabel: "Clients",
		xTicks: []float64{1, 10, 100, 1000, 5000},
		selectPoint: func(m measurement) (string, float64, bool) {
			isIncluded := m.Network == networkLoopback && m.CommitsPerSecond == referenceRate
			return m.System + ", " + m.Workload, m.ClientCount, isIncluded
		},
	},
	{
		title:  "Latency against node count: 30,000 commits/s, separate VMs",
		xLabel: "Nodes",
		xTicks: []float64{3, 10, 30, 100, 300, 1000},
		selectPoint: func(m measurement) (string, float64, bool) {
			isIncluded := m.Network == networkVMs && m.CommitsPerSecond == referenceRate
			return m.System + ", " + m.Workload, m.NodeCount, isIncluded
		},
	},
}

// writeCharts writes one SVG image with all charts, each with its legend on the right.
func writeCharts(path string, measurements []measurement) error {
	const legendWidth, padding = 240, 10
	plot.DefaultFont.Variant = "Sans"
	image := vgsvg.New(chartWidth, chartHeight*vg.Length(len(charts)))
	canvas := draw.New(image)
	canvas.SetColor(color.White)
	canvas.Fill(canvas.Path())
	tiles := draw.Tiles{Rows: len(charts), Cols: 1}
	for index, c := range charts {
		figure, legend, err := c.buildPlot(measurements)
		if err != nil {
			return fmt.Errorf("chart %q: %w", c.title, err)
		}
		tile := draw.Crop(tiles.At(canvas, 0, index), padding, -padding, padding, -padding)
		figure.Draw(draw.Crop(tile, 0, -legendWidth, 0, 0))
		legend.Draw(draw.Crop(tile, chartWidth-legendWidth, 0, 0, -3*padding))
	}
	var content bytes.Buffer
	if _, err := image.WriteTo(&content); err != nil {
		return err
	}
	return os.WriteFile(path, content.Bytes(), 0o644)
}

func (c chart) buildPlot(measurements []measurement) (*plot.Plot, *plot.Legend, error) {
	pointsBySeries, systemBySeries := map[string]plotter.XYs{}, map[string]string{}
	for _, m := range measurements {
		name, x, isIncluded := c.selectPoint(m)
		if isIncluded {
			pointsBySeries[name] = append(pointsBySeries[name], plotter.XY{X: x, Y: m.P99Milliseconds})
			systemBySeries[name] = m.System
		}
	}
	figure, legend := plot.New(), plot.NewLegend()
	figure.Title.Text = c.title
	configureAxis(&figure.X, c.xLabel, c.xTicks)
	configureAxis(&figure.Y, "Commit p99 (ms)", []float64{1, 3, 10, 30, 100, 300, 1000})
	figure.Add(plotter.NewGrid())
	legend.Top, legend.Left, legend.Padding, legend.TextStyle.Font.Size = true, true, 4, 11

	seriesCountBySystem := map[string]int{}
	for _, name := range slices.Sorted(maps.Keys(pointsBySeries)) {
		points, system := pointsBySeries[name], systemBySeries[name]
		slices.SortFunc(points, func(a, b plotter.XY) int { return cmp.Compare(a.X, b.X) })
		line, markers, err := plotter.NewLinePoints(points)
		if err != nil {
			return nil, nil, err
		}
		styleIndex := seriesCountBySystem[system]
		seriesCountBySystem[system]++
		line.Color, line.Dashes, line.Width = systemColors[system], plotutil.Dashes(styleIndex), 1.5
		markers.Color, markers.Shape, markers.Radius = line.Color, markerShapes[styleIndex%len(markerShapes)], 3.5
		figure.Add(line, markers)
		legend.Add(name, line, markers)
	}
	return figure, &legend, nil
}

func configureAxis(axis *plot.Axis, label string, tickValues []float64) {
	var ticks plot.ConstantTicks
	for _, value := range tickValues {
		ticks = append(ticks, plot.Tick{Value: value, Label: humanize.Commaf(value)})
	}
	axis.Label.Text, axis.Scale, axis.Tick.Marker = label, plot.LogScale{}, ticks
	axis.Min, axis.Max = slices.Min(tickValues), slices.Max(tickValues)
}
