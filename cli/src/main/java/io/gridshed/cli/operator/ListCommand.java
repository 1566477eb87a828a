package io.gridshed.cli.operator;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.util.List;

/** A command that prints a paged list whole, as a table or a JSON array. */
public abstract class ListCommand<T> extends OperatorCommand {
    private final String path;
    private final Class<T> itemType;
    private final List<String> headings;

    protected ListCommand(String path, Class<T> itemType, String... headings) {
        this.path = path;
        this.itemType = itemType;
        this.headings = List.of(headings);
    }

    /** Adds one cell per heading. */
    protected abstract void addRow(TextTable table, T item);

    /** Adds the query parameters of the command's options. */
    protected ApiRequest addFilters(ApiRequest request) {
        return request;
    }

    @Override
    protected final int runCommand(OperatorClient client) throws IOException {
        List<T> items = client.listAll(addFilters(ApiRequest.createRequest("GET", path)), itemType);
        printResult(items, out -> {
            var table = new TextTable(headings);
            items.forEach(item -> addRow(table, item));
            table.printTable(out, getTimes());
        });
        return ExitStatus.SUCCESS;
    }
}
