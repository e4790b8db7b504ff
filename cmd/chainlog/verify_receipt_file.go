package main

import (
	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func (app *application) verifyReceiptFile(data []byte, trust verifier.Trust, receiptPath string) error {
	var file verifier.ReceiptFile
	proved, err := decodeAndVerify(data, &file, trust)
	if err == nil && receiptPath != "" {
		err = matchReceipt(receiptPath, client.Receipt{Shard: file.Shard, Position: proved.Position, ChainHash: proved.ChainHash})
	}
	if err != nil {
		return err
	}
	if app.isJSON {
		output := formatProvedEntry(proved)
		delete(output, "authority")
		output["valid"], output["shard"], output["head_size"] = true, file.Shard, file.Head.Size
		app.printJSON(output)
		return nil
	}
	app.printText("The receipt is valid: a majority of the replicas of %s signed a head of size %d that contains this entry.", file.Shard, file.Head.Size)
	app.printProvedEntry(proved)
	return nil
}
