package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"regionsql/internal/testutil"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/shop"
)

func TestOnlyACompleteRunReplacesTheEarlierReport(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "report.html")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("earlier report"), 0o600))
	flags := &mixFlags{Config: shop.Config{Rate: 1, Duration: time.Second}, htmlPath: path}
	command := new(cobra.Command)
	command.SetOut(io.Discard)

	for _, step := range []struct {
		runErr          error
		expectedContent string
	}{{context.Canceled, "earlier report"}, {nil, "later report"}} {
		err := flags.runAndReport(command, "", func(shop.Config) (*report.Report, error) {
			return &report.Report{Title: "later report", DurationSeconds: 1}, step.runErr
		})
		if !errors.Is(err, step.runErr) {
			t.Fatalf("the run returned %v, expected %v", err, step.runErr)
		}
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		entries, err := os.ReadDir(directory)
		testutil.RequireNoError(t, err)
		if !strings.Contains(string(content), step.expectedContent) || len(entries) != 1 {
			t.Errorf("the directory has %v with %.40q, expected one file with %q", entries, content, step.expectedContent)
		}
	}
}
