package dev.throng.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Prints all pages of an area's listing, one row per line. The components name the fields of a page, a row and a query. */
record ListingPrinter(String rowsField, String idField, String cursorField) {
    interface PageSource {
        JsonNode fetchPage(Map<String, Object> query) throws IOException;
    }

    void printRows(AreaOption area, PageSource source) throws IOException {
        Map<String, Object> query = new HashMap<>(area.listFields());
        JsonNode page;
        do {
            page = source.fetchPage(query);
            if (!page.get("unavailableRegionIds").isEmpty()) {
                throw new IOException("regionIds=%s did not answer".formatted(page.get("unavailableRegionIds")));
            }
            for (JsonNode row : page.get(rowsField)) {
                System.out.println(row);
                query.put(cursorField, row.get(idField));
            }
        } while (page.get("remainingCount").asInt() > 0);
    }
}
