package shop

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"regionsql/internal/tools/workload/client"
)

type orderOutcome uint8

const (
	orderRejected orderOutcome = iota + 1
	orderUnknown
	orderAcknowledged
)

// loggedOrder is the fixed-size record of one checkout in an order log.
type loggedOrder struct {
	ID      client.UUID
	Total   int64  // in cents
	Digest  uint64 // the sum of digestLine over the lines
	Outcome orderOutcome
	// RegionIndex and ShopperID complete the primary key.
	RegionIndex uint8
	ShopperID   int64
	// IsCrossRegion is set if a line was reserved in another region.
	IsCrossRegion bool
	// FinishedAtNanoseconds is the Unix time at which the client had Outcome.
	FinishedAtNanoseconds int64
}

func digestLine(regionIndex, shopperID, stockIndex, quantity int) uint64 {
	return rand.NewPCG(uint64(shopperID<<8|regionIndex), uint64(stockIndex<<16|quantity)).Uint64()
}

// orderLog records what the server said about each checkout of one run.
type orderLog struct {
	mutex  sync.Mutex
	file   *os.File
	writer *bufio.Writer
}

// getOrderLogPattern names the version of loggedOrder, so that a log with another layout is never read.
func getOrderLogPattern(dataset Dataset) string {
	return fmt.Sprintf("shop-v3-%x-*.orders", dataset.id)
}

func createOrderLog(directory string, dataset Dataset) (*orderLog, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, getOrderLogPattern(dataset))
	if err != nil {
		return nil, err
	}
	return &orderLog{file: file, writer: bufio.NewWriter(file)}, nil
}

func (l *orderLog) append(order loggedOrder) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = binary.Write(l.writer, binary.LittleEndian, order) // The writer keeps the error for close.
}

func (l *orderLog) close() error { return errors.Join(l.writer.Flush(), l.file.Close()) }

// readOrderLogs returns the orders of every log of dataset in directory, and the number of logs.
func readOrderLogs(directory string, dataset Dataset) (map[client.UUID]loggedOrder, int, error) {
	names, err := fs.Glob(os.DirFS(directory), getOrderLogPattern(dataset))
	if err != nil {
		return nil, 0, err
	}
	orders := map[client.UUID]loggedOrder{}
	for _, name := range names {
		if err := readOrderLog(filepath.Join(directory, name), orders); err != nil {
			return nil, 0, err
		}
	}
	return orders, len(names), nil
}

func readOrderLog(path string, orders map[client.UUID]loggedOrder) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for reader := bufio.NewReader(file); ; {
		var order loggedOrder
		switch err := binary.Read(reader, binary.LittleEndian, &order); err {
		case nil:
			orders[order.ID] = order
		case io.EOF, io.ErrUnexpectedEOF: // A killed run leaves a partial record.
			return nil
		default:
			return err
		}
	}
}
