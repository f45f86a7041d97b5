package main

import (
	"errors"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/shop"
)

// temporaryShop is a simulated cluster with a loaded shop that lasts for one command.
type temporaryShop struct {
	command      *cobra.Command
	buildOptions func() (localcluster.Options, error)
	directory    string
	productCount int
	// isKept leaves the cluster running if the command succeeds.
	isKept bool
}

func addTemporaryShopFlags(command *cobra.Command, productCount, nodesPerRegion int) *temporaryShop {
	t := &temporaryShop{command: command}
	t.buildOptions = addClusterFlags(command, &t.directory)
	command.Flags().IntVar(&t.productCount, "products", productCount, "number of products to load")
	nodesFlag := command.Flag("nodes-per-region")
	nodesFlag.DefValue = strconv.Itoa(nodesPerRegion)
	cobra.CheckErr(nodesFlag.Value.Set(nodesFlag.DefValue))
	return t
}

// run starts and loads the cluster, calls use, and removes the cluster.
func (t *temporaryShop) run(use func(*localcluster.Cluster) error) (err error) {
	dataset := shop.NewDataset(t.productCount)
	if err := dataset.Validate(); err != nil {
		return err
	}
	if t.directory, err = os.MkdirTemp("", "regionsql-"+t.command.Name()+"-"); err != nil {
		return err
	}
	var cluster *localcluster.Cluster
	defer func() {
		if err == nil && t.isKept {
			return
		}
		if cluster != nil {
			err = errors.Join(err, cluster.KillAll())
		}
		err = errors.Join(err, os.RemoveAll(t.directory))
	}()
	options, err := t.buildOptions()
	if err != nil {
		return err
	}
	options.TieToParent = !t.isKept
	if cluster, err = localcluster.Start(t.command.Context(), options); err != nil {
		return err
	}
	target, err := client.LoadTarget(cluster.GetDescriptionPath())
	if err != nil {
		return err
	}
	if err := shop.Init(t.command.Context(), target, dataset, t.command.ErrOrStderr()); err != nil {
		return err
	}
	return use(cluster)
}
