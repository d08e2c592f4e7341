/** The forms in which a report is shown: text, HTML, JUnit XML and metrics. */
@NullMarked
package io.ledgerwatch.report.view;

import org.jspecify.annotations.NullMarked;
