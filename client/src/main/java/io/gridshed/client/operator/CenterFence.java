package io.gridshed.client.operator;

/**
 * Makes a region reject the messages of a lost center.
 *
 * @param epoch the time of the restore in milliseconds. The restored center has higher epochs, so a delayed copy of this request cannot affect it.
 * @param centerRetired confirms that no node of the lost center will start again
 */
public record CenterFence(long epoch, boolean centerRetired) {
    public static final String PATH = "/v1/center-fences";
}
