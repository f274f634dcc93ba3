package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

// transferCase is a set of sessions that is exported, imported, imported again and deleted.
type transferCase struct {
	name, prefix string
	messageCount int
	prepare      func(context.Context, *benchmark) error
}

func (b *benchmark) runTransfers(ctx context.Context, selection *regexp.Regexp) error {
	cases := []transferCase{
		{"transfer 100,000 x 20 B", "tiny", 100_000, prepareSession("tiny", 100_000, 20)},
		{"transfer 16,384 x 64 KiB", "huge", 16_384, prepareSession("huge", 16_384, 64<<10)},
		{"transfer 1,000 sessions of 500 x 1 KiB", "chats/", 500_000, func(ctx context.Context, b *benchmark) error {
			return b.prepareCommits(ctx, 500_000, 1<<10, func(index int) string {
				return fmt.Sprintf("chats/%d", index/500)
			})
		}},
		{"transfer all sessions", listedPrefix, *listedCount, prepareListed},
	}
	header := "\n| Case | MB | export | import | import again | delete |\n| --- | --: | --: | --: | --: | --: |\n"
	for _, c := range cases {
		if !selection.MatchString(c.name) {
			continue
		}
		cells, err := b.runTransfer(ctx, c)
		if err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
		fmt.Printf("%s| %s | %s |\n", header, c.name, strings.Join(cells, " | "))
		header = ""
	}
	return nil
}

// runTransfer returns the size of the export, and the seconds of each step.
func (b *benchmark) runTransfer(ctx context.Context, c transferCase) (cells []string, err error) {
	if err := c.prepare(ctx, b); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(*clusterDirectory, "export.jsonl"))
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	export := exec.CommandContext(ctx, *qcommitPath, "export", "--store", b.cluster.Store.URL, "--prefix", c.prefix)
	export.Env, export.Stdout = devcluster.FakeStoreEnvironment, file
	startTime := time.Now()
	if err := export.Run(); err != nil {
		return nil, fmt.Errorf("qcommit export: %w", err)
	}
	exportSeconds := time.Since(startTime).Seconds()
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	cells = []string{fmt.Sprint(information.Size() / 1e6), fmt.Sprintf("%.2f", exportSeconds)}
	prefix := "imported/" + rand.Text() + "/"
	for _, step := range []struct{ countName, command string }{
		{"imported_message_count", "import"}, {"existing_message_count", "import"}, {"", "delete"},
	} {
		arguments := []string{step.command, "--json", "--prefix", prefix}
		if step.command == "import" {
			arguments = append(arguments, file.Name())
		}
		startTime = time.Now()
		output, err := b.runCLI(ctx, nil, arguments...)
		if err != nil {
			return nil, err
		}
		cells = append(cells, fmt.Sprintf("%.2f", time.Since(startTime).Seconds()))
		var counts map[string]int
		if step.countName != "" &&
			(json.Unmarshal(output.head, &counts) != nil || counts[step.countName] != c.messageCount) {
			return nil, fmt.Errorf("qcommit import printed %s; expected %s %d",
				output.head, step.countName, c.messageCount)
		}
		if _, err := b.runCLI(ctx, nil, "flush", "--request-timeout", "5m"); err != nil {
			return nil, err
		}
	}
	return cells, nil
}
